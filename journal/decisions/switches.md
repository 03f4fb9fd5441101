# What is off by default

*This was written for [the patches that followed 0.7.0](../../experiments/after-0.7.0/README.md), which are not applied.*

A review of 0.7.0 went through CMake's options, the nodes' settings, the environment variables that the code reads, and the flags of the client and of requests.

| Switch | Gains | Why it is off | Turn it on |
|---|---|---|---|
| `CORROW_CORE_ONLY` | ThreadSanitizer sees all the code that runs, since prebuilt gRPC is left out | It leaves out the server | For the preset `tsan`, which does |

That is the only one. The server reads no variable of its own, and every setting is a number whose default has its feature on. Designs that lost are in `experiments/`, and behind no switch.

The client's flags choose an output, or give a consent: `future`, `drop_events`, `trust_numbers`, `standard_units`, `replace` and `yes`. None is faster, and the refusal that needs one names it.
