"""Debian's kernels and their modules, for guests. They are unpacked into a cache, never installed."""

import fcntl
import lzma
import os
import re
import subprocess
import tempfile
from pathlib import Path

ARCHIVE = "deb http://deb.debian.org/debian {} main\n"
SECURITY_ARCHIVE = "deb http://deb.debian.org/debian-security bookworm-security main\n"
# For each kernel, the package that depends on its newest build, and where that is. The cloud
# flavour boots sooner; before 7.x, only the generic one has zswap.
KERNELS = {
    "6.1": ("linux-image-cloud-amd64", SECURITY_ARCHIVE),
    "6.1-generic": ("linux-image-amd64", SECURITY_ARCHIVE),
    "6.12": ("linux-image-6.12-cloud-amd64", SECURITY_ARCHIVE),
    "6.12-generic": ("linux-image-6.12-amd64", SECURITY_ARCHIVE),
    "7.x": ("linux-image-cloud-amd64", ARCHIVE.format("trixie-backports")),
}
CACHE = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"), "spillway", "kernels")


def consult_archive(source, folder):
    """Returns apt's options for this line of a sources.list. The system's own lists stay as they are."""
    (folder / "sources.list").write_text(source)
    (folder / "lists").mkdir()
    options = [f"-oDir::Etc::SourceList={folder}/sources.list", "-oDir::Etc::SourceParts=/dev/null",
               f"-oDir::State::Lists={folder}/lists", f"-oDir::Cache={folder}"]
    subprocess.run(["apt-get", *options, "update", "-qq"], check=True)
    return options


def _download(name, folder):
    """Returns the files of the packages that hold this kernel and its modules."""
    newest, source = KERNELS[name]
    apt = consult_archive(source, folder)

    def parts_of(package):
        depends = subprocess.check_output(["apt-cache", *apt, "depends", package], text=True)
        return re.findall(r"Depends: (linux-(?:image|base|binary|modules)-\d\S+)", depends)

    [image] = parts_of(newest)
    subprocess.run(["apt-get", *apt, "download", "-qq", image, *parts_of(image)], cwd=folder, check=True)
    return list(folder.glob("*.deb"))


def _unpack(name, target):
    with tempfile.TemporaryDirectory(dir=CACHE) as folder:
        unpacked, kept = Path(folder, "unpacked"), Path(folder, "kept")
        for package in _download(name, Path(folder)):
            subprocess.run(["dpkg", "--extract", package, unpacked], check=True)
        [image] = [path for path in unpacked.rglob("vmlinuz*") if not path.is_symlink()]
        [modules] = unpacked.glob("**/lib/modules/*")
        (kept / "lib/modules").mkdir(parents=True)
        image.rename(kept / "vmlinuz")
        modules.rename(kept / "lib/modules" / modules.name)
        subprocess.run(["depmod", "--basedir", kept, modules.name], check=True)
        kept.rename(target)


class Kernel:
    """One of KERNELS, fetched at its first use. Delete its folder in CACHE to get a newer build."""

    def __init__(self, name):
        self.folder = CACHE / name
        if name not in KERNELS:
            raise ValueError(f"no kernel is called {name}: choose from {', '.join(KERNELS)}")
        CACHE.mkdir(parents=True, exist_ok=True)
        with open(CACHE / f"{name}.lock", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not self.folder.exists():
                _unpack(name, self.folder)
        self.image = self.folder / "vmlinuz"
        [self.release] = os.listdir(self.folder / "lib/modules")

    def install_modules(self, names, root):
        """Puts modules, and those that they need, where a guest's modprobe finds them.

        Returns their paths in the guest, in the order of loading. Built-in ones have none.
        """
        if not names:
            return []
        listing = subprocess.check_output(
            ["modprobe", "--dirname", self.folder, "--set-version", self.release, "--config", os.devnull,
             "--show-depends", "--all", *names], text=True)
        folder = Path("lib/modules", self.release)
        (root / folder).mkdir(parents=True, exist_ok=True)
        paths = []
        for source in map(Path, dict.fromkeys(re.findall(r"(?m)^insmod (\S+)", listing))):
            path = folder / source.name.removesuffix(".xz")
            content = source.read_bytes()
            (root / path).write_bytes(lzma.decompress(content) if source.suffix == ".xz" else content)
            paths.append(f"/{path}")
        subprocess.run(["depmod", "--basedir", root, self.release], check=True, stderr=subprocess.DEVNULL)
        return paths
