# Healing of format 3
