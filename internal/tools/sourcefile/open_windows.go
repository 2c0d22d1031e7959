package sourcefile

const openFlags = 0
