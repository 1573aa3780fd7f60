"""Operators and subscripts whose operands have special methods. Operators are numbered as in `bytecode.rs`."""

from typing import Any

from _containers import combine_sets, compare_containers, search_items, update_dict
from _conversions import convert_to_index
from _native import apply_builtin_operator, find_special, is_object, register, unwrap

ADD = 0
SUBTRACT = 1
MULTIPLY = 2
MODULO = 5
AND = 9
OR = 10
BINARY_METHODS = (
    ("__add__", "__radd__", "__iadd__"),
    ("__sub__", "__rsub__", "__isub__"),
    ("__mul__", "__rmul__", "__imul__"),
    ("__truediv__", "__rtruediv__", "__itruediv__"),
    ("__floordiv__", "__rfloordiv__", "__ifloordiv__"),
    ("__mod__", "__rmod__", "__imod__"),
    ("__pow__", "__rpow__", "__ipow__"),
    ("__lshift__", "__rlshift__", "__ilshift__"),
    ("__rshift__", "__rrshift__", "__irshift__"),
    ("__and__", "__rand__", "__iand__"),
    ("__or__", "__ror__", "__ior__"),
    ("__xor__", "__rxor__", "__ixor__"),
)
EQUAL = 0
NOT_EQUAL = 1
# The method, the symbol, and the number of the comparison with swapped operands.
COMPARISONS = (
    ("__eq__", "==", 0),
    ("__ne__", "!=", 1),
    ("__lt__", "<", 4),
    ("__le__", "<=", 5),
    ("__gt__", ">", 2),
    ("__ge__", ">=", 3),
)


@register("hook:Unary")
def apply_unary(operator: int, operand: Any) -> Any:
    if (method := find_special(operand, ("__neg__", "__pos__", "__invert__")[operator])) is not None:
        return method(operand)
    if is_object(value := unwrap(operand)):
        raise TypeError(f"bad operand type for unary {'-+~'[operator]}: '{type(operand).__name__}'")
    return -value if operator == 0 else +value if operator == 1 else ~value


@register("hook:Binary")
def apply_binary(operator: int, in_place: bool, left: Any, right: Any) -> Any:
    name, reflected_name, in_place_name = BINARY_METHODS[operator]
    if in_place and (method := find_special(left, in_place_name)) is not None:
        if (result := method(left, right)) is not NotImplemented:
            return result
    elif in_place and has_builtin_update(operator, left, right):
        return apply_to_wrapped(operator, True, left, right)
    reflected = None if type(left) is type(right) else find_special(right, reflected_name)
    if reflected is not None and isinstance(right, type(left)) and reflected is not find_special(left, reflected_name):
        if (result := reflected(right, left)) is not NotImplemented:
            return result
        reflected = None
    if (method := find_special(left, name)) is not None:
        if (result := method(left, right)) is not NotImplemented:
            return result
    elif reflected is not None and isinstance(right, (int, float) if isinstance(left, float) else type(unwrap(left))):
        if not is_object(unwrap(left)):
            return apply_to_wrapped(operator, in_place, left, right)
    if reflected is not None and (result := reflected(right, left)) is not NotImplemented:
        return result
    return apply_to_wrapped(operator, in_place, left, right)


def has_builtin_update(operator: int, left: Any, right: Any) -> bool:
    if isinstance(left, set):
        return (operator == SUBTRACT or operator >= AND) and isinstance(right, (set, frozenset))
    return operator in (ADD, MULTIPLY) if isinstance(left, list) else operator == OR and isinstance(left, dict)


def apply_to_wrapped(operator: int, in_place: bool, left: Any, right: Any) -> Any:
    """Apply the operator of the builtin types from which the classes of the operands derive."""
    first, second = unwrap(left), unwrap(right)
    if operator == ADD and in_place and isinstance(first, list):
        first.extend(right)
        return left
    if operator == OR and isinstance(first, dict) and (in_place or isinstance(second, dict)):
        result = first if in_place else first.copy()
        update_dict(result, right)
    elif operator == MODULO and isinstance(first, str):
        return first % right
    elif (operator == SUBTRACT or operator >= AND) and (
        result := combine_sets("-&|^"[max(0, operator - AND + 1)], in_place, left, right)
    ) is not None:
        pass
    else:
        if operator == MULTIPLY and isinstance(first, (str, bytes, list, tuple)) and find_special(second, "__index__"):
            second = convert_to_index(second)
        if operator == MULTIPLY and isinstance(second, (str, bytes, list, tuple)) and find_special(first, "__index__"):
            first = convert_to_index(first)
        result = apply_builtin_operator(operator, in_place, first, second)
    return left if in_place and result is first and isinstance(first, (list, dict, set)) else result


def call_comparison(operator: int, left: Any, right: Any) -> Any:
    """Return what the method of `left` for `operator` returns."""
    if (method := find_special(left, COMPARISONS[operator][0])) is not None:
        return method(left, right)
    return compare_wrapped(operator, left, right)


def compare_wrapped(operator: int, left: Any, right: Any) -> Any:
    """Return what the method of the builtin base of `left` for `operator` returns."""
    first, second = unwrap(left), unwrap(right)
    if is_object(first):
        if operator == NOT_EQUAL:
            result = call_comparison(EQUAL, left, right)
            return result if result is NotImplemented else not result
        return True if operator == EQUAL and left is right else NotImplemented
    if is_object(second):
        return NotImplemented
    if is_object(left) or is_object(right):
        related = (
            (set, frozenset)
            if isinstance(first, (set, frozenset))
            else (int, float)
            if isinstance(first, float)
            else type(first)
        )
        if not isinstance(second, related) and find_special(right, COMPARISONS[COMPARISONS[operator][2]][0]):
            return NotImplemented
    return compare_containers(COMPARISONS[operator][1], first, second)


@register("hook:Compare")
def compare(operator: int, left: Any, right: Any) -> Any:
    name, symbol, swapped = COMPARISONS[operator]
    is_right_first = type(left) is not type(right) and is_object(right) and isinstance(right, type(left))
    if is_right_first and (result := call_comparison(swapped, right, left)) is not NotImplemented:
        return result
    method = find_special(left, name)
    result = compare_wrapped(operator, left, right) if method is None else method(left, right)
    if result is not NotImplemented:
        return result
    if not is_right_first and (result := call_comparison(swapped, right, left)) is not NotImplemented:
        return result
    if operator > NOT_EQUAL:
        raise TypeError(
            f"'{symbol}' not supported between instances of '{type(left).__name__}' and '{type(right).__name__}'"
        )
    return (left is right) == (operator == EQUAL)


@register("hook:Equal")
def test_equality(left: Any, right: Any) -> bool:
    return bool(compare(EQUAL, left, right))


@register("hook:Contains")
def test_membership(container: Any, item: Any, expected: bool) -> bool:
    if (method := find_special(container, "__contains__")) is not None:
        return bool(method(container, item)) is expected
    if unwrap(container) is not container:
        return (item in unwrap(container)) is expected
    if is_object(container) and not (find_special(container, "__iter__") or find_special(container, "__getitem__")):
        raise TypeError(f"argument of type '{type(container).__name__}' is not iterable")
    return (search_items(container, item) is not None) is expected


@register("hook:Subscript")
def apply_subscript(container: Any, operation: int, key: Any, value: Any) -> Any:
    """Subscript a class, or a builtin sequence with an object. `operation` is 0 to read, 1 to assign or 2 to delete."""
    if isinstance(container, type):
        if operation != 0 or not hasattr(container, "__class_getitem__"):
            raise TypeError(f"type '{container.__name__}' is not subscriptable")
        return container.__class_getitem__(key)
    if not isinstance(key, slice):
        key = convert_to_index(key) if is_object(unwrap(key)) else unwrap(key)
        return access_item(container, operation, key, value)
    if operation == 0:
        return container[key.start : key.stop : key.step]
    if operation == 1:
        container[key.start : key.stop : key.step] = value
    else:
        del container[key.start : key.stop : key.step]


@register("hook:Slice")
def apply_slice(container: Any, operation: int, start: Any, stop: Any, step: Any, value: Any) -> Any:
    return access_item(container, operation, slice(start, stop, step), value)


def access_item(container: Any, operation: int, key: Any, value: Any) -> Any:
    if operation == 0:
        return container[key]
    if operation == 1:
        container[key] = value
    else:
        del container[key]
