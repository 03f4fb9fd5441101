"""Runs a page's `sh` and `python` blocks in order, in the current folder, as its reader would.

A `text` block must be part of what the block before it printed. Lines that call `./dev` are left out.
"""

import io
import os
import re
import subprocess
import sys
from contextlib import redirect_stdout
from pathlib import Path


def run_shell(code):
    """What it exports holds for the later blocks."""
    lines = [line for line in code.splitlines() if not line.startswith("./dev ")]
    script = "\n".join([*lines, "printf '\\0'; env -0"])
    printed = subprocess.run(["bash", "-euc", script], check=True, stdout=subprocess.PIPE, text=True).stdout
    output, *variables, _ = printed.split("\0")
    os.environ.update(variable.split("=", 1) for variable in variables)
    return output


def run_python(code, names):
    with redirect_stdout(io.StringIO()) as output:
        exec(code, names)
    return output.getvalue()


def follow(page):
    names, output = {}, ""
    for language, code in re.findall(r"^```(\w*)\n(.*?)^```$", Path(page).read_text(), re.M | re.S):
        if language == "text":
            shown = "".join(f"{line.rstrip()}\n" for line in output.splitlines())
            assert code in shown, f"the page shows\n{code}\nbut the output is\n{output}"
        else:
            output = {"sh": run_shell, "python": lambda code: run_python(code, names)}[language](code)
            print(output)


if __name__ == "__main__":
    follow(sys.argv[1])
