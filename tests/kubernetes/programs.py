"""Builds Kubernetes from Debian's source package, of which Debian itself ships only kubectl."""

import os
import re
import tempfile
from pathlib import Path

from harness import ROOT
from harness.debian import run
from harness.kernels import consult_archive

FOLDER = ROOT / "build/vm/kubernetes"
SOURCE_ARCHIVE = "deb-src http://deb.debian.org/debian bookworm main\n"
PROGRAMS = ["kube-apiserver", "kube-controller-manager", "kube-scheduler", "kubectl", "kubelet"]
MODULE = "k8s.io/kubernetes"
VERSION_VARIABLE = f"{MODULE}/vendor/k8s.io/component-base/version.gitVersion"


def _described_packages(source):
    """Those from which the API server's OpenAPI description, which the source lacks, is generated."""
    files = run("grep", "--recursive", "--files-with-matches", "--include=*.go", "+k8s:openapi-gen=",
                "cmd", "pkg", "staging/src/k8s.io", cwd=source).split()
    folders = {os.path.dirname(name).replace("staging/src", "vendor") for name in files
               if not re.search("code-generator|sample-|example", name)}
    return ",".join(f"{MODULE}/{folder}" for folder in sorted(folders))


def build_kubernetes():
    """Returns the folder with the programs. It is kept."""
    if all((FOLDER / name).exists() for name in PROGRAMS):
        return FOLDER
    with tempfile.TemporaryDirectory(dir="/var/tmp") as name:
        scratch = Path(name)
        run("apt-get", *consult_archive(SOURCE_ARCHIVE, scratch), "source", "kubernetes", cwd=scratch)
        [unpacked] = scratch.glob("kubernetes-*/")
        version = re.search(r"[\d.]+$", unpacked.name)[0]
        source = scratch / "src" / MODULE
        source.parent.mkdir(parents=True)
        unpacked.rename(source)
        go = {"cwd": source, "env": {**os.environ, "GO111MODULE": "off", "GOPATH": name,
                                     "GOCACHE": f"{name}/cache"}}
        run("go", "run", "./vendor/k8s.io/kube-openapi/cmd/openapi-gen",
            "--input-dirs", _described_packages(source), "--report-filename", os.devnull,
            "--output-package", f"{MODULE}/pkg/generated/openapi", "--go-header-file", os.devnull, **go)
        run("go", "build", "-tags", "providerless", "-o", f"{FOLDER}/",
            "-ldflags", f"-s -w -X {VERSION_VARIABLE}=v{version}",
            *(f"./cmd/{program}" for program in PROGRAMS), **go)
    return FOLDER
