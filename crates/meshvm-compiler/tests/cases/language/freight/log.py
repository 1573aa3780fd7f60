events = []
level = 1


def raise_level():
    global level
    level += 1


def read_level():
    return level
