"""Follows docs/kubernetes.md on a real one-node cluster, under qemu.

The guest is Debian 13 with systemd, cgroup v2, containerd 2 and runc. Its kubelet and control plane are
Kubernetes 1.34, from conda-forge. See guest/checks.py.
"""
