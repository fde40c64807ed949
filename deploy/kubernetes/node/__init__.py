"""Installs Spillway on the Kubernetes node that this pod runs on. See docs/kubernetes.md.

The agent runs as a systemd service of the node, not in the pod: its swap server must outlive any
pod, since it holds the keys to the pages of all of them.
"""
