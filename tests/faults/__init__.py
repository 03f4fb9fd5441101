"""Holds a cluster to its promises while machines fail. docs/testing.md describes the parts."""
