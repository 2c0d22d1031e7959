# What the fixes of level 4 cost
