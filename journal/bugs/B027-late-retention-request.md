# B27: a late copy of `job retention` reverted a later setting

Found by the independent test of delayed messages. The first copy of `job retention 5s` arrived after a confirmed `job
retention off`, and jobs were deleted. A paused sweeper could likewise delete by an outdated setting.

**Cause.** `SetRetention` was an unconditional write, and `Expire` did not name the setting.

**Fix.** The setting has a version. A change applies only to its predecessor, and the sweeper's `Expire` only while its
version is in effect. A client that finds another value in effect fails. Trying again was rejected: its first copy may have
been applied and then overridden.

**Test.** `late_requests_of_an_earlier_retention_have_no_effect`.

**Cost.** One more read per change. Of two simultaneous different changes, one fails.
