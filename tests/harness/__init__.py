"""Drives Spillway from outside, as a user would. Shared by the tests, benchmarks and demo."""

from .cluster import Cluster, Host
from .device import Device
from .program import BUILD, GIB, KIB, MIB, PAGE, ROOT, SPILLWAY, spillway, wait_until, wait_until_steady

__all__ = [
    "BUILD", "Cluster", "Device", "GIB", "Host", "KIB", "MIB", "PAGE", "ROOT", "SPILLWAY",
    "spillway", "wait_until", "wait_until_steady",
]
