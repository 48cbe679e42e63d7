# Deadlines
