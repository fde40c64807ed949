# A way into Kubernetes

The documents told a Kubernetes user to install a Debian package on each node and point
`attach_under` at a cgroup. That had never been tried. It gave no choice by pod and no total, named
containers by twelve hexadecimal digits, and left the reason for a kill in a log that a pod's owner
cannot read.

## How an annotation reaches the agent

| | why not, or why |
|---|---|
| The agent asks the CRI or the API server about each new cgroup | The program has started by then, so a JVM has read the resident size as its limit. A mistake cannot stop the container. It needs gRPC or credentials on every node. |
| A RuntimeClass with a wrapper around runc | Pods would need a class as well as an annotation, and containerd's file must be edited all the same. |
| NRI | containerd 1.6 has only its first design, which 1.7 replaced. |
| The existing hook, in containerd's `base_runtime_spec` | Chosen: it is the code that Podman uses. The price is one restart of containerd, and a call of the hook for every container on the node. |

Only the last was built. Since every container calls the hook, a missing program would stop them all,
the installer's own among them, so a shell looks for it first. containerd drops its default limit of
1024 open files only when it has no base specification, so the installer does. The test compares a
plain container's specification before and after.

`attach_under` needed only names. It reads them from the `config.json` that containerd leaves for runc.

## The agent is not a pod

Pagers started by a pod live in its cgroup, and deleting the pod would kill them and so their
containers. They could move out, but would still depend on the pod's mounts, and a deleted pod has 30 s
to go where a drain may need ten minutes. So the pod installs the same systemd unit as the package.
The program gets its own loader and libraries, in a folder for each build.

The node cannot use the cluster's DNS, so the pod looks the peers up and has the agent reload. Listing
nodes from the API server would have given racks too, but 2,400 nodes would each fetch 2,400 objects.

The first installer went back to the old agent when a new one failed, and then failed itself. The
kubelet ran it again and again, and each attempt restarts the agent, which drains the node. Now a pod
tries once.

## The reason for a kill

The kubelet says `OOMKilled` only for the kernel's kills. It does show a file that it mounts into each
container, so the pager appends to that, and to the pipe behind the container's stderr. Each message that
ends a program is logged as critical, and a sink of the logger copies those, so no part of the pager
knows of Kubernetes.

The write is made by a thread of its own. A container's thread that faults inside `write()` holds the
pipe's lock, which `O_NONBLOCK` does not skip, and may be waiting for the thread that logs. This was
reasoned, not seen.

## Two things that the kubelet counts differently

- **A pod's cgroup has the sum of its containers' limits.** A local loan that raised a container's limit
  would leave the pod's where it was. So only a container whose limit is its total gets one.
  That was foreseen; this was not. One `MAP_POPULATE` of one and a half times the limit, which survives
  elsewhere, reached the pod's limit first, since the sandbox counts there too. The pager shields only its own
  container, so the kernel killed the sandbox, and then the program. The pager now keeps the container's
  limit 4 MiB lower.
- **Active page cache is used memory to the kubelet,** and available memory to the kernel and the agent.
  On a 6 GiB node with 1 GiB of it, the agent offered 4,199 MiB where a kubelet's formula leaves 3,585.
  With `keep_active_cache` it offered 2,977 of 3,623. The first check asked the kubelet itself, and could
  not fail: on cgroup v2, version 1.20 reports all of the node's memory as available.

## Testing with the real thing

The plan was a script that would speak the CRI as a kubelet does. But Debian's source package for kubectl
holds all of Kubernetes 1.20, which builds in about two minutes. So the test has a real kubelet, API server
and DaemonSet controller, and no guess of ours about what they send. The price is their age.

A flood of eight threads through four times a limit of 256 MiB was not killed, but had not ended after five
minutes of emulation, so the test has a smaller burst. One guest died of qemu's trouble with a kernel that
patches itself, when the node's only CPU quota came or went; the test now keeps one throughout.
