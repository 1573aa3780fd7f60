# B872: the top level of a module that `main` imports can call `map_parallel`

Only the frame below the main file's top level was checked. Each child imported the module again and forked, for four levels, so n items ran n to the fourth children before a `RecursionError`.
The call now checks every frame.

Test: `top_level_of_a_file_that_main_imports_cannot_fork`.
