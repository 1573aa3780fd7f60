"""Run one program of `programs.py` on the JSON Lines records of stdin, and print its CPU seconds and its result."""

import json
import runpy
import sys
import time
import types
from pathlib import Path

records = [(f"parcel/{index:03d}", line) for index, line in enumerate(sys.stdin)]
module = types.ModuleType("meshvm")
vars(module).update(hop=lambda partition: None, scan=lambda prefix: [(key, json.loads(text)) for key, text in records])
sys.modules["meshvm"] = module
main = runpy.run_path(str(Path(__file__).with_name("programs.py")))["main"]
start = time.process_time()
result = main(sys.argv[1])
print(time.process_time() - start, json.dumps(result))
