"""The images that the guest needs, made without a registry."""

import subprocess
import tempfile
from pathlib import Path

from harness import ROOT
from harness.debian import build_release, fetch_debian, make_upgrade, run
from harness.oci import make_root
from harness.program import wait_until

IMPORTER = """\
version = 2
root = "{root}/var/lib/containerd"
state = "{scratch}/state"
grpc.address = "{scratch}/socket"
disabled_plugins = ["io.containerd.grpc.v1.cri", "io.containerd.cri.v1.images", "io.containerd.cri.v1.runtime",
                    "io.containerd.internal.v1.opt", "io.containerd.nri.v1.nri"]
"""


def _import_images(archives, root, scratch):
    """By the guest's own containerd, but here: under emulation it takes over ten minutes."""
    libraries = root / "usr/lib/x86_64-linux-gnu"
    loader = [libraries / "ld-linux-x86-64.so.2", "--library-path", libraries]
    (scratch / "importer.toml").write_text(IMPORTER.format(root=root, scratch=scratch))
    with subprocess.Popen([*loader, root / "usr/bin/containerd", "--config", scratch / "importer.toml",
                           "--log-level", "error"]) as importer:
        try:
            wait_until((scratch / "socket").exists, "containerd listens", seconds=60)
            for archive in archives:
                run(*loader, root / "usr/bin/ctr", "--address", scratch / "socket", "--namespace", "k8s.io",
                    "images", "import", "--local", archive)
        finally:
            importer.terminate()


def install_images(deb, root):
    """Gives the guest the DaemonSet's, a later and the released version of that, and the puppets'."""
    with tempfile.TemporaryDirectory() as name:
        scratch = Path(name)
        storage = ["--root", scratch / "storage", "--runroot", scratch / "run",
                   "--storage-driver", "overlay", "--storage-opt", "overlay.skip_mount_home=true"]

        def from_files(image, files, *command):
            container = run("buildah", *storage, "from", "scratch").strip()
            run("buildah", *storage, "add", container, files, "/")
            run("buildah", *storage, "config", "--cmd", " ".join(command),
                "--env", "PATH=/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin", container)
            run("buildah", *storage, "commit", "--quiet", "--rm", container, image)

        from_files("localhost/debian", fetch_debian(["base-files"]), "/bin/sh")
        make_root(scratch / "puppets")
        from_files("localhost/puppets:latest", scratch / "puppets", "/bin/busybox", "sleep", "inf")
        make_upgrade(deb, scratch / "upgrade.deb")
        for tree, package, tag in ((ROOT, deb, "latest"), (ROOT, scratch / "upgrade.deb", "next"),
                                   (*build_release(), "released")):
            run(tree / "scripts/build-image", package, *storage, "--isolation", "chroot",
                "--build-arg", "BASE=localhost/debian", "--tag", f"localhost/spillway:{tag}")
        for number, image in enumerate(("puppets:latest", "spillway:latest", "spillway:next", "spillway:released")):
            run("buildah", *storage, "push", "--quiet", f"localhost/{image}",
                f"docker-archive:{scratch}/{number}.tar:localhost/{image}")
        _import_images(scratch.glob("*.tar"), root, scratch)
