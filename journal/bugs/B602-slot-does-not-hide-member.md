# B602: a slot did not hide an inherited member

- **Symptom:** In a class without a `__dict__`, an unassigned slot gave the value of a base's class attribute, and a slot that implements a base's
  property could not be assigned. A class attribute that hides a base's slot left that slot assignable. 027f131 has it too.
- **Cause:** Slots were members of their class only if it also had a `__dict__` ([B420](B420-slots-leak.md)).
- **Fix:** `resolve_slots` also makes them members if one hides an inherited member, and removes hidden slots from the permitted attributes.
  Other classes without a `__dict__` keep the fast path.
- **Remainder:** Fixed as B685.
- **Test:** `test_slot_and_inherited_member_follow_the_resolution_order` in `slots.py`.
