print("importing")
RATIO = 1 // 0
