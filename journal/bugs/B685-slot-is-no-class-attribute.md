# B685: a slot was no attribute of its class

- **Symptom:** `hasattr(cls, slot)` was false, `cls.slot = x` left the slot in use, and a deleted field of `dataclass(slots=True)` read as its default.
- **Cause:** Slots have no descriptors (B602), and `dataclass` left the defaults in the class.
- **Fix:** Reading a slot from its class creates a descriptor, in programs that may declare slots. Calling its methods, and replacing or deleting it, end
  with `UnsupportedError`. `dataclass` removes the defaults, and `__init__` assigns them. Stored modules keep their behavior.
- **Remainder:** A class's `__dict__` omits the slots. A member that a base gets after the class is created shows through an unassigned slot.
- **Tests:** `test_class_has_a_descriptor_for_each_slot`, `test_default_of_a_dataclass_with_slots_is_no_class_attribute` and `slot_cannot_be_changed_through_its_class`.

## A member that a base gets later

In VM version 2, the search for a member ends at a class that declares a slot of that name. It checks this only after it has found a member in a later class, and caches the result. The compiler still runs a top level for its
snapshot in version 1, so a read during that run can see the member. A class's `__dict__` still omits the slots, as the manual says.

Tests: `test_slot_hides_a_value_that_its_base_gets_later` and `test_slot_hides_a_property_that_its_base_gets_later`.
