# B685: a slot was no attribute of its class

- **Symptom:** `hasattr(cls, slot)` was false, `cls.slot = x` left the slot in use, and a deleted field of `dataclass(slots=True)` read as its default.
- **Cause:** Slots have no descriptors (B602), and `dataclass` left the defaults in the class.
- **Fix:** Reading a slot from its class creates a descriptor, in programs that may declare slots. Calling its methods, and replacing or deleting it, end
  with `UnsupportedError`. `dataclass` removes the defaults, and `__init__` assigns them. Stored modules keep their behavior.
- **Remainder:** A class's `__dict__` omits the slots. A member that a base gets after the class is created shows through an unassigned slot.
- **Tests:** `test_class_has_a_descriptor_for_each_slot`, `test_default_of_a_dataclass_with_slots_is_no_class_attribute` and `slot_cannot_be_changed_through_its_class`.
