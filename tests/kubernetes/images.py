"""The images that the guest needs, made without a registry."""

import tempfile
from pathlib import Path

from harness import ROOT
from harness.debian import fetch_debian, make_upgrade, run
from harness.oci import make_root


def export_images(deb, target):
    """Writes an archive of each: the DaemonSet's, a later version of that, and the puppets'."""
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
        for package, tag in ((deb, "latest"), (scratch / "upgrade.deb", "next")):
            run(ROOT / "scripts/build-image", package, *storage, "--isolation", "chroot",
                "--build-arg", "BASE=localhost/debian", "--tag", f"localhost/spillway:{tag}")
        target.mkdir()
        for number, image in enumerate(("puppets:latest", "spillway:latest", "spillway:next")):
            run("buildah", *storage, "push", "--quiet", f"localhost/{image}",
                f"docker-archive:{target}/{number}.tar:localhost/{image}")
