"""Installs Spillway on the Kubernetes node that this pod runs on. See docs/kubernetes.md.

The agent runs as a systemd service of the node, not in the pod: its pagers must outlive any pod,
since killing a pager kills its container.
"""
