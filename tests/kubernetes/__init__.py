"""Follows docs/kubernetes.md on a real one-node cluster, under qemu.

The guest is Debian 12 with systemd, cgroup v2, containerd and runc. Its kubelet and control plane
are built from Debian's source package of Kubernetes. See guest/checks.py.
"""
