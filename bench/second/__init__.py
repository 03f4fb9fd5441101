"""A second benchmark of searches, written from the physics and the users' manual alone.

It shares no code with the other benchmarks. Use it to judge the engine, and never to tune it.
"""
