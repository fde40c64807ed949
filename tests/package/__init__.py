"""Installs the .deb on a fresh Debian 12, under qemu, and uses it as the documents say to.

The guest has systemd, cgroup v2, Podman with crun, Docker with runc, and Slurm. See guest.sh.
"""
