"""Install the MinIO server that the tests use from conda-forge into .tools/minio."""

import asyncio
import os
import shutil
import sys
from pathlib import Path

PACKAGE = "minio-server ==2025.01.20.14.49.07"
PREFIX = Path(__file__).resolve().parents[1] / ".tools/minio"


async def install_package() -> None:
    import rattler

    records = await rattler.solve(
        ["conda-forge"], [PACKAGE], virtual_packages=rattler.VirtualPackage.detect()
    )
    await rattler.install(records, PREFIX, show_progress=False)


def main() -> int:
    if (PREFIX / "bin/minio").exists():
        return 0
    print(f"Installing {PACKAGE} into {PREFIX}", file=sys.stderr)
    try:
        asyncio.run(install_package())
    except Exception as error:
        print(f"cannot install {PACKAGE} from conda-forge: {error}", file=sys.stderr)
        if (executable := shutil.which("minio")) is None:
            message = "Put a minio executable from 2025 or later on PATH and run this again."
            print(message, file=sys.stderr)
            return 1
        print(f"Using {executable} instead", file=sys.stderr)
    return 0


if __name__ == "__main__":
    os._exit(main())  # After rattler has run, the interpreter's finalization can abort.
