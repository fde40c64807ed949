"""The storms that must not break a promise, with real processes and checked traffic throughout.

Each scenario takes its size as arguments and returns its figures. The benchmark prints them at full
size; tests/storm holds them to the promises at a small one.
"""
