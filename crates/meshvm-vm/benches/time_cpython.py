"""Run the program NAME of the file PATH on the JSON Lines records of stdin, and print its CPU seconds and its result."""

import json
import runpy
import sys
import time
import types

records = [(f"parcel/{index:03d}", line) for index, line in enumerate(sys.stdin)]
module = types.ModuleType("meshvm")
vars(module).update(hop=lambda partition: None, scan=lambda prefix: [(key, json.loads(text)) for key, text in records])
sys.modules["meshvm"] = module
main = runpy.run_path(sys.argv[1])["main"]
start = time.process_time()
result = main(sys.argv[2])
print(time.process_time() - start, json.dumps(result))
